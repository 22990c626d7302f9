! Each step has two world barriers, behind one wrapper. Joiners wait at the first, so the world must
! never change at the second.
subroutine synchronise(ranks)
  use mpi
  implicit none
  integer :: ranks, error
  call mpi_barrier(MPI_COMM_WORLD, error)
  call mpi_comm_size(MPI_COMM_WORLD, ranks, error)
end subroutine

program sites
  use mpi
  implicit none
  integer :: rank, first, second, error, before = 0, round
  logical :: done = .false.
  call mpi_init(error)
  do while (.not. done)
    call synchronise(first)
    do round = 1, 8
      call synchronise(second)
      if (second /= first) error stop 'the world changed at the wrong barrier'
    end do
    call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
    if (rank == 0 .and. second /= before) print '(a, i0)', 'ranks ', second
    flush (6)
    before = second
    inquire (file='stop', exist=done)
    call mpi_bcast(done, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD, error)
  end do
  call mpi_finalize(error)
end program
