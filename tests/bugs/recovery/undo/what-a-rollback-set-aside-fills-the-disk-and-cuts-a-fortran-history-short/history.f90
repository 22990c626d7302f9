! Writes 200 MB of text, in which each file begins with the time of day.
program history
  use mpi
  implicit none
  integer :: error, part, line
  character(10) :: now
  character(20) :: name
  call MPI_Init(error)
  call gate('a')
  do part = 1, 20
    if (part == 10) call gate('b')
    call date_and_time(time=now)
    write (name, '(a,i0)') 'history.', part
    open (10, file=name)
    write (10, '(a)') now
    do line = 1, 1000
      write (10, '(a)') repeat('h', 9999)
    end do
    close (10)
    call MPI_Barrier(MPI_COMM_WORLD, error)
    if (part >= 10) call sleep(1)
  end do
  call MPI_Finalize(error)
contains
  subroutine gate(which)
    character :: which
    logical :: is_open
    print '(2a)', 'at ', which
    flush (6)
    do
      inquire (file='gates/'//which, exist=is_open)
      if (is_open) return
      call MPI_Barrier(MPI_COMM_WORLD, error)
      call sleep(1)
    end do
  end subroutine
end program
