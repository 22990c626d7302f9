program lines
  use mpi
  implicit none
  integer :: rank, ranks, step, error
  logical :: stops
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  open (10, file='disk/lines.'//achar(48 + rank))
  do step = 0, 100
    call MPI_Barrier(MPI_COMM_WORLD, error)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
    if (ranks == 1) exit
    write (10, '(i0)') step
    if (rank == 0 .and. step == 1) print '(a)', 'ready'
    flush (6)
    call sleep(1)
  end do
  do
    inquire (file='stop', exist=stops)
    if (stops) exit
    call sleep(1)
  end do
  close (10)
  call MPI_Finalize(error)
end program
