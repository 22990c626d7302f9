program times
  use mpi
  implicit none
  integer :: e, me, n, step
  double precision :: t
  character(16) :: name
  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, e)
  write (name, '(a,i0)') 'times.', me
  open (10, file=name)
  do step = 1, 1200
    if (command_argument_count() > 0) then
      t = common_time()
      write (10, *) step, t
    else
      write (10, *) step, common_time()
    end if
    call MPI_Comm_size(MPI_COMM_WORLD, n, e)
    if (n == 1) exit
    if (me == 0 .and. step == 3) print *, 'ready'
    flush (6)
    call sleep(1)
  end do
  call MPI_Finalize(e)
contains
  double precision function common_time()
    call MPI_Barrier(MPI_COMM_WORLD, e)
    common_time = MPI_Wtime()
  end function
end program
