! Lagged coupling: surface fields sent at the end of one step are used at the end of the next, so a
! step's work hides their journey. With a coupler rank the surfaces go through `hub`, and these
! messages only keep the two components in step.
module coupler
  use mpi
  use, intrinsic :: iso_fortran_env, only: real64
  use settings
  use grid
  use physics, only: temperature
  implicit none
  private
  public :: make_coupler, start_coupling, finish_coupling

  ! A message is the surface, the step that it belongs to, and the last step as the sender knows it.
  integer :: cells, words
  integer, allocatable :: partners(:), requests(:)
  real(real64), allocatable, asynchronous :: outgoing(:), incoming(:, :)
  real(real64) :: conductance

contains

  ! Each tile of the larger component touches one tile of the smaller.
  subroutine make_coupler()
    integer, allocatable :: others(:)
    integer :: rank, pair, pairs

    cells = merge(0, n*n, coupler_period > 0)
    words = cells + 2
    others = pack([(rank, rank=0, model_size - 1)], [(in_ocean(rank) .neqv. ocean, rank=0, model_size - 1)])
    pairs = max(component_size, size(others))
    partners = [(others(mod(pair, size(others)) + 1), pair=component_rank, pairs - 1, component_size)]
    conductance = 0.02_real64*min(component_size, size(others))/pairs
    allocate (outgoing(words), incoming(words, size(partners)), requests(2*size(partners)))
  end subroutine

  subroutine start_coupling(step, last_step)
    integer, intent(in) :: step, last_step
    integer :: at, error

    outgoing(:) = [reshape(temperature(1:n, 1:n), [cells]), real(step, real64), real(last_step, real64)]
    do at = 1, size(partners)
      call MPI_Irecv(incoming(1, at), words, MPI_DOUBLE_PRECISION, partners(at), 0, MPI_COMM_WORLD, &
                     requests(2*at - 1), error)
      call MPI_Isend(outgoing, words, MPI_DOUBLE_PRECISION, partners(at), 0, MPI_COMM_WORLD, &
                     requests(2*at), error)
    end do
  end subroutine

  ! Both sides work out the flux from the same two old surfaces, so what one gains the other loses.
  subroutine finish_coupling(step, last_step)
    integer, intent(in) :: step
    integer, intent(inout) :: last_step
    integer :: at, error

    call MPI_Waitall(size(requests), requests, MPI_STATUSES_IGNORE, error)
    do at = 1, size(partners)
      if (nint(incoming(cells + 1, at)) /= step - 1) call fail('a coupling message was lost or repeated')
      last_step = min(last_step, nint(incoming(cells + 2, at)))
      if (cells == 0) cycle
      temperature(1:n, 1:n) = temperature(1:n, 1:n) &
                              + conductance*reshape(incoming(:cells, at) - outgoing(:cells), [n, n])
    end do
  end subroutine

end module
