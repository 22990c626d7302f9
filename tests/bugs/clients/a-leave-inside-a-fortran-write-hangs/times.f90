program times
  use mpi
  implicit none
  integer :: rank, ranks = 2, step = 0, error
  double precision :: now
  character :: is_inside
  call get_command_argument(1, is_inside)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  open (10, file='result.'//achar(48 + rank))
  do while (ranks == 2)
    if (is_inside == '1') then
      write (10, *) common_time()
    else
      now = common_time()
      write (10, *) now
    end if
    call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
    step = step + 1
    if (rank == 0 .and. step == 2) print '(a)', 'ready'
    flush (6)
    call sleep(1)
  end do
  call MPI_Finalize(error)
contains
  double precision function common_time()
    call MPI_Barrier(MPI_COMM_WORLD, error)
    common_time = MPI_Wtime()
  end function
end program
