program in_fortran
  use mpi
  implicit none
  integer :: rank, ranks = 3, e, notes, way, which(1), count, send, request(1), raised = 0
  integer, asynchronous :: got, sent
  logical :: done
  character(8) :: word
  call get_command_argument(1, word)
  read (word, *) notes
  call MPI_Init(e)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  do way = 1, merge(notes, 0, rank == 0)
    call MPI_Send(way, 1, MPI_INTEGER, 2, 9, MPI_COMM_WORLD, e)
  end do
  if (rank == 0) print '(a)', 'ready'
  flush (6)
  do while (ranks == 3)
    call MPI_Barrier(MPI_COMM_WORLD, e)
    call tolerate()
    call MPI_Comm_size(MPI_COMM_WORLD, ranks, e)
  end do
  do while (rank == 0 .and. notes > 0 .and. raised == 0)
    call MPI_Send(way, 0, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_WORLD, e)
    call tolerate()
  end do
  do way = 1, 6
    sent = way
    which = merge(-1, 1, way <= 4)
    done = .false.
    call MPI_Isend(sent, 1, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, send, e)
    if (e /= 0) error stop 'MPI_Isend failed'
    call MPI_Irecv(got, 1, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, request(1), e)
    do while (request(1) /= MPI_REQUEST_NULL .and. e == 0)
      if (way == 1) call MPI_Waitany(1, request, which(1), MPI_STATUS_IGNORE, e)
      if (way == 2) call MPI_Waitsome(1, request, count, which, MPI_STATUSES_IGNORE, e)
      if (way == 3) call MPI_Testsome(1, request, count, which, MPI_STATUSES_IGNORE, e)
      if (way == 4) call MPI_Testany(1, request, which(1), done, MPI_STATUS_IGNORE, e)
      if (way == 5) call MPI_Test(request(1), done, MPI_STATUS_IGNORE, e)
      if (way == 6) call MPI_Testall(1, request, done, MPI_STATUSES_IGNORE, e)
    end do
    if (e /= 0 .or. got /= way .or. which(1) /= 1 .or. (done .neqv. way >= 4)) error stop 'a result is lost'
    call MPI_Wait(send, MPI_STATUS_IGNORE, e)
    call tolerate()
  end do
  call MPI_Finalize(e)
contains
  subroutine tolerate()
    integer :: class, unused
    call MPI_Error_class(e, class, unused)
    if (class == 0) return
    if (class /= 111) error stop 'a call failed'
    raised = raised + 1
    print '(a)', 'raised'
  end subroutine
end program
