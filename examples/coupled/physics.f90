! A rank's state, and one step of each component. Both conserve heat, which the main program checks.
module physics
  use mpi
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use settings
  use grid
  use ballast
  implicit none
  private
  public :: start_state, step_ocean, step_atmosphere, step_columns, step_columns_in_team, heat, checksum

  real(real64), public :: temperature(0:n + 1, 0:n + 1)
  ! Chaotic, so that a single wrong bit anywhere grows until the checksum shows it.
  real(real64), public :: tracer(n, n)
  ! What a coupler rank has sent, and the next coupling applies.
  real(real64), public :: flux(n, n) = 0

contains

  subroutine start_state()
    integer(int64) :: random
    integer :: i, j

    random = 88172645463325252_int64 + world_rank
    call start_ballast(random, world_rank)
    temperature = 0
    do j = 1, n
      do i = 1, n
        random = scramble(random)
        tracer(i, j) = (modulo(random, 1000_int64) + 1)/1002.0_real64
        temperature(i, j) = merge(285, 275, ocean) + 10*tracer(i, j) + mod(component_rank, 5)
      end do
    end do
  end subroutine

  ! Implicit diffusion by conjugate gradients. Starting from the old field keeps every iterate's sum.
  subroutine step_ocean()
    real(real64), parameter :: diffusion = 50
    real(real64) :: direction(0:n + 1, 0:n + 1), residual(n, n), image(n, n)
    real(real64) :: norm, norm_before, length
    integer :: iteration

    call exchange_halo(temperature)
    residual = diffusion*laplacian(temperature)
    direction = 0
    direction(1:n, 1:n) = residual
    norm = total(sum(residual**2), component)
    do iteration = 1, iterations
      call exchange_halo(direction)
      image = direction(1:n, 1:n) - diffusion*laplacian(direction)
      length = norm/max(total(sum(direction(1:n, 1:n)*image), component), tiny(norm))
      temperature(1:n, 1:n) = temperature(1:n, 1:n) + length*direction(1:n, 1:n)
      residual = residual - length*image
      norm_before = max(norm, tiny(norm))
      norm = total(sum(residual**2), component)
      direction(1:n, 1:n) = residual + norm/norm_before*direction(1:n, 1:n)
    end do
  end subroutine

  ! Upwind advection and diffusion, in substeps, at a wind that follows the warmest cell.
  subroutine step_atmosphere()
    real(real64) :: wind
    integer :: substep

    wind = min(0.4_real64, largest(maxval(temperature(1:n, 1:n)))/1000)
    do substep = 1, 8
      call exchange_halo(temperature)
      temperature(1:n, 1:n) = temperature(1:n, 1:n) + 0.1_real64*laplacian(temperature) &
                              - wind*(temperature(1:n, 1:n) - temperature(0:n - 1, 1:n))
    end do
  end subroutine

  ! Column physics: a fixed amount of arithmetic that needs no other rank.
  subroutine step_columns(step)
    integer, intent(in) :: step
    real(real64) :: x, growth
    integer :: i, j, k, count

    count = nint(merge(work, atmosphere_work, ocean)*1e6_real64/(n*n))
    x = tracer(n, n)
    do j = 1, n
      do i = 1, n
        growth = 3.9_real64 + modulo(temperature(i, j), 0.09_real64)
        x = (x + tracer(i, j))/2
        do k = 1, count
          x = growth*x*(1 - x)
        end do
        tracer(i, j) = x
      end do
    end do
    call step_ballast(step, x)
  end subroutine

  ! The same in many short parallel regions. As in real models, a sum's bits depend on the team's size.
  subroutine step_columns_in_team(step)
    !$ use omp_lib
    integer, intent(in) :: step
    real(real64) :: x, carried, growth
    real(real64), allocatable :: sums(:)
    integer :: i, j, k, count, thread, threads

    count = nint(merge(work, atmosphere_work, ocean)*1e6_real64/(n*n))
    threads = 1
    !$ threads = omp_get_max_threads()
    allocate (sums(threads))
    carried = tracer(n, n)
    do j = 1, n
      sums = 0
      !$omp parallel do private(x, growth, k, thread) schedule(static)
      do i = 1, n
        growth = 3.9_real64 + modulo(temperature(i, j), 0.09_real64)
        x = (carried + tracer(i, j))/2
        do k = 1, count
          x = growth*x*(1 - x)
        end do
        tracer(i, j) = x
        thread = 0
        !$ thread = omp_get_thread_num()
        sums(thread + 1) = sums(thread + 1) + x
      end do
      carried = sum(sums)/n
    end do
    call step_ballast(step, carried)
  end subroutine

  function laplacian(field)
    real(real64), intent(in) :: field(0:n + 1, 0:n + 1)
    real(real64) :: laplacian(n, n)

    laplacian = field(0:n - 1, 1:n) + field(2:n + 1, 1:n) + field(1:n, 0:n - 1) + field(1:n, 2:n + 1) &
                - 4*field(1:n, 1:n)
  end function

  real(real64) function heat(communicator)
    integer, intent(in) :: communicator

    heat = total(sum(temperature(1:n, 1:n)), communicator)
  end function

  ! A hash of the fields of all the communicator's ranks, and with `whole`, of all their state.
  integer(int64) function checksum(communicator, whole)
    integer, intent(in) :: communicator
    logical, intent(in) :: whole
    integer(int64) :: hash
    integer :: error

    hash = world_rank + 1
    call absorb(transfer(temperature(1:n, 1:n), [hash]))
    call absorb(transfer(tracer, [hash]))
    if (whole) call hash_ballast(hash)
    call MPI_Allreduce(hash, checksum, 1, MPI_INTEGER8, MPI_BXOR, communicator, error)
  contains
    subroutine absorb(words)
      integer(int64), intent(in) :: words(:)
      integer(int64) :: at

      do at = 1, size(words, kind=int64)
        hash = scramble(ieor(hash, words(at)))
      end do
    end subroutine
  end function

end module
