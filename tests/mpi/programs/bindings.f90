! The same ring, sum and attributes through each of Fortran's three interfaces, in an MPMD job.
subroutine with_header(rank, ranks)
  implicit none
  include 'mpif.h'
  integer :: rank, ranks, total, error
  total = rank
  call mpi_allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  if (total /= ranks * (ranks - 1) / 2) error stop 'mpif.h'
end subroutine

subroutine with_module(rank)
  use mpi
  implicit none
  integer :: rank, key, twin, error
  integer(MPI_ADDRESS_KIND) :: value
  logical :: found
  call mpi_comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, value, found, error)
  if (.not. found .or. value /= min(rank, 1)) error stop 'MPI_APPNUM'
  call mpi_comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, key, value, error)
  call mpi_comm_set_attr(MPI_COMM_WORLD, key, 42_MPI_ADDRESS_KIND, error)
  call mpi_comm_dup(MPI_COMM_WORLD, twin, error)
  call mpi_comm_get_attr(twin, key, value, found, error)
  if (.not. found .or. value /= 42) error stop 'use mpi'
end subroutine

program bindings
  use mpi_f08
  implicit none
  integer :: rank, ranks, got
  type(MPI_Status) :: status
  call mpi_init()
  call mpi_comm_rank(MPI_COMM_WORLD, rank)
  call mpi_comm_size(MPI_COMM_WORLD, ranks)
  call mpi_sendrecv(rank, 1, MPI_INTEGER, modulo(rank + 1, ranks), 0, &
                    got, 1, MPI_INTEGER, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, status)
  if (got /= modulo(rank - 1, ranks) .or. status%MPI_SOURCE /= got) error stop 'mpi_f08'
  call with_header(rank, ranks)
  call with_module(rank)
  call mpi_finalize()
  if (rank == 0) print '(a)', 'bindings: ok'
end program
