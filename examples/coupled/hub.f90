! Coupling through a rank of its own, as OASIS's and MITgcm's couplers do it: a blocking send for each
! tile and field, both ways. The fluxes from one coupling are applied at the next.
module hub
  use mpi
  use, intrinsic :: iso_fortran_env, only: real64
  use settings
  use grid
  use physics, only: temperature, flux
  implicit none
  private
  public :: run_hub, couple_through_hub, collect_flux, stop_hub

  ! A surface travels as this many fields, each a band of its rows.
  integer, parameter :: fields = 4, rows = n/fields, field_tag = 10, stop_tag = 11
  logical :: is_flux_due = .false.

contains

  subroutine run_hub()
    real(real64) :: surfaces(n, n, 0:model_size - 1), fluxes(n, n, 0:model_size - 1), conductance
    integer, allocatable :: oceans(:), atmospheres(:)
    integer :: rank, field, pair, pairs, status(MPI_STATUS_SIZE), error

    oceans = pack([(rank, rank=0, model_size - 1)], [(in_ocean(rank), rank=0, model_size - 1)])
    atmospheres = pack([(rank, rank=0, model_size - 1)], [(.not. in_ocean(rank), rank=0, model_size - 1)])
    pairs = max(size(oceans), size(atmospheres))
    conductance = 0.02_real64*min(size(oceans), size(atmospheres))/pairs
    do
      do rank = 0, model_size - 1
        do field = 0, fields - 1
          call MPI_Recv(surfaces(1, field*rows + 1, rank), n*rows, MPI_DOUBLE_PRECISION, rank, MPI_ANY_TAG, &
                        coupling, status, error)
          if (status(MPI_TAG) == stop_tag) return
        end do
      end do
      fluxes = 0
      do pair = 0, pairs - 1
        associate (below => oceans(mod(pair, size(oceans)) + 1), above => atmospheres(mod(pair, size(atmospheres)) + 1))
          fluxes(:, :, below) = fluxes(:, :, below) + conductance*(surfaces(:, :, above) - surfaces(:, :, below))
          fluxes(:, :, above) = fluxes(:, :, above) - conductance*(surfaces(:, :, above) - surfaces(:, :, below))
        end associate
      end do
      do rank = 0, model_size - 1
        call send_fields(fluxes(:, :, rank), rank)
      end do
    end do
  end subroutine

  subroutine couple_through_hub()
    call collect_flux()
    temperature(1:n, 1:n) = temperature(1:n, 1:n) + flux
    call send_fields(temperature(1:n, 1:n), model_size)
    is_flux_due = .true.
  end subroutine

  ! A restart file holds the flux that has not been applied yet.
  subroutine collect_flux()
    integer :: field, error

    if (.not. is_flux_due) return
    do field = 0, fields - 1
      call MPI_Recv(flux(1, field*rows + 1), n*rows, MPI_DOUBLE_PRECISION, model_size, field_tag, coupling, &
                    MPI_STATUS_IGNORE, error)
    end do
    is_flux_due = .false.
  end subroutine

  subroutine stop_hub()
    integer :: error

    call collect_flux()
    if (world_rank == 0) call MPI_Send(flux, 0, MPI_DOUBLE_PRECISION, model_size, stop_tag, coupling, error)
  end subroutine

  subroutine send_fields(surface, rank)
    real(real64), intent(in) :: surface(n, n)
    integer, intent(in) :: rank
    integer :: field, error

    do field = 0, fields - 1
      call MPI_Send(surface(1, field*rows + 1), n*rows, MPI_DOUBLE_PRECISION, rank, field_tag, coupling, error)
    end do
  end subroutine

end module
