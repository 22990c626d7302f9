! Each rank holds tokens, and a leaver gives its own to the first rank that stays. None may be lost.
include '../../../include/causeway.f90'

program hand_over
  use causeway
  use mpi
  implicit none
  integer :: rank, ranks, new_size, new_ranks(64), tokens, given, taken, total, epoch, error, before = 0
  logical :: joiner, pending, adopted, done = .false.
  call mpi_init(error)
  call causeway_is_joiner(joiner, error)
  tokens = merge(0, 5, joiner)
  do while (.not. done)
    call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
    call causeway_is_joiner(joiner, error)
    call causeway_pending(pending, new_size, new_ranks, error)
    if (pending) then
      taken = 0
      if (.not. joiner) then
        given = merge(tokens, 0, new_ranks(rank + 1) == MPI_UNDEFINED)
        call mpi_allreduce(given, taken, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
        if (new_ranks(rank + 1) /= 0) taken = 0
      end if
      call causeway_adopt(adopted, error)
      if (adopted) tokens = tokens + taken
    end if
    call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
    call mpi_comm_size(MPI_COMM_WORLD, ranks, error)
    call mpi_allreduce(tokens, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
    call causeway_epoch(MPI_COMM_WORLD, epoch, error)
    if (rank == 0 .and. ranks /= before) print '(3(a, i0))', 'epoch ', epoch, ' ranks ', ranks, ' tokens ', total
    flush (6)
    before = ranks
    call mpi_barrier(MPI_COMM_WORLD, error)
    inquire (file='stop', exist=done)
    call mpi_bcast(done, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD, error)
  end do
  call mpi_finalize(error)
end program
