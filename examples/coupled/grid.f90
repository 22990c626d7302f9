! Which component a rank belongs to, and its tile of that component's doubly periodic grid.
module grid
  use mpi
  use, intrinsic :: iso_fortran_env, only: real64
  use settings
  implicit none
  private
  public :: make_grid, free_grid, in_ocean, exchange_halo, total, largest

  ! A field is (0:n+1, 0:n+1): the tile, and a halo one cell wide.
  integer, parameter, public :: n = 32
  integer, public :: world_rank, world_size, component, component_rank, component_size
  ! The ranks of the two components. A coupler comes after them, and talks to them on `coupling`.
  integer, public :: model_size, coupling
  logical, public :: ocean, is_hub

  integer :: west, east, south, north, row_type

contains

  subroutine make_grid()
    integer :: split, extents(2), error

    call MPI_Comm_rank(MPI_COMM_WORLD, world_rank, error)
    call MPI_Comm_size(MPI_COMM_WORLD, world_size, error)
    model_size = world_size - merge(1, 0, coupler_period > 0)
    is_hub = world_rank == model_size
    if (coupler_period > 0) call MPI_Comm_dup(MPI_COMM_WORLD, coupling, error)
    if (ocean_ranks == 0) ocean_ranks = world_size/2
    if (ocean_ranks < 1 .or. ocean_ranks >= model_size) call fail('each component needs a rank')
    ocean = in_ocean(world_rank) .and. .not. is_hub

    call MPI_Comm_split(MPI_COMM_WORLD, merge(0, merge(2, 1, is_hub), ocean), world_rank, split, error)
    call MPI_Comm_size(split, component_size, error)
    extents = 0
    call MPI_Dims_create(component_size, 2, extents, error)
    call MPI_Cart_create(split, 2, extents, [.true., .true.], .false., component, error)
    call MPI_Comm_free(split, error)
    call MPI_Comm_rank(component, component_rank, error)
    call MPI_Cart_shift(component, 0, 1, west, east, error)
    call MPI_Cart_shift(component, 1, 1, south, north, error)
    call MPI_Type_vector(n, 1, n + 2, MPI_DOUBLE_PRECISION, row_type, error)
    call MPI_Type_commit(row_type, error)
  end subroutine

  subroutine free_grid()
    integer :: error

    call MPI_Type_free(row_type, error)
    call MPI_Comm_free(component, error)
  end subroutine

  ! Rank 0 is always in the ocean.
  logical function in_ocean(rank)
    integer, intent(in) :: rank

    in_ocean = merge(mod(rank*ocean_ranks, model_size), rank, interleaved) < ocean_ranks
  end function

  subroutine exchange_halo(field)
    real(real64), intent(inout), asynchronous :: field(0:n + 1, 0:n + 1)
    integer :: requests(8), error

    call MPI_Irecv(field(0, 1), 1, row_type, west, 1, component, requests(1), error)
    call MPI_Irecv(field(n + 1, 1), 1, row_type, east, 2, component, requests(2), error)
    call MPI_Irecv(field(1, 0), n, MPI_DOUBLE_PRECISION, south, 3, component, requests(3), error)
    call MPI_Irecv(field(1, n + 1), n, MPI_DOUBLE_PRECISION, north, 4, component, requests(4), error)
    call MPI_Isend(field(n, 1), 1, row_type, east, 1, component, requests(5), error)
    call MPI_Isend(field(1, 1), 1, row_type, west, 2, component, requests(6), error)
    call MPI_Isend(field(1, n), n, MPI_DOUBLE_PRECISION, north, 3, component, requests(7), error)
    call MPI_Isend(field(1, 1), n, MPI_DOUBLE_PRECISION, south, 4, component, requests(8), error)
    call MPI_Waitall(8, requests, MPI_STATUSES_IGNORE, error)
  end subroutine

  ! The sum of `part` over a communicator.
  real(real64) function total(part, communicator)
    real(real64), intent(in) :: part
    integer, intent(in) :: communicator
    integer :: error

    call MPI_Allreduce(part, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, communicator, error)
  end function

  real(real64) function largest(part)
    real(real64), intent(in) :: part
    integer :: error

    call MPI_Allreduce(part, largest, 1, MPI_DOUBLE_PRECISION, MPI_MAX, component, error)
  end function

end module
