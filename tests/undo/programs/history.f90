! Reads a number a step, and keeps files as a Fortran model does, each open throughout: formatted,
! sequential and direct. The netCDF-4 history is in history.c.
program history
  use mpi
  use iso_c_binding
  implicit none
  interface
    subroutine add_record(rank, step, value) bind(c)
      import
      integer(c_int), value :: rank, step, value
    end subroutine
  end interface
  integer :: rank, step, term, total, status
  character(1) :: suffix

  call MPI_Init(status)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, status)
  write (suffix, '(i1)') rank
  open (10, file='text.'//suffix, status='new')
  open (11, file='sequence.'//suffix, form='unformatted', status='new')
  open (12, file='direct.'//suffix, form='unformatted', access='direct', recl=4, status='new')
  write (12, rec=1) 0
  do step = 0, 9
    if (rank == 0) read (*, *) term
    call MPI_Bcast(term, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, status)
    read (12, rec=1) total
    total = total + term
    write (12, rec=1) total
    write (10, *) step, total
    write (11) spread(total, 1, 50000)
    flush (10); flush (11); flush (12)
    call add_record(rank, step, total)
    call MPI_Barrier(MPI_COMM_WORLD, status)
    print '(a, i0, a, i0, a, i0)', 'step ', step, ' of rank ', rank, ': ', total
  end do
  call add_record(rank, -1, 0)
  call MPI_Finalize(status)
end program
