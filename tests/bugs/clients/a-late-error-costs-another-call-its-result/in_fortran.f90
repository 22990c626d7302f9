program sweep
  use mpi
  implicit none
  integer, parameter :: world = MPI_COMM_WORLD
  integer :: rank, ranks, e, step, notes, note, own, other, peer, which(1), count, message, comm, request(1)
  integer :: back = 0, status(MPI_STATUS_SIZE), statuses(MPI_STATUS_SIZE, 1)
  integer, volatile :: got
  logical :: flag
  character(16) :: word
  call get_command_argument(1, word)
  read (word, *) notes
  call MPI_Init(e)
  call MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN, e)
  call MPI_Comm_rank(world, rank, e)
  own = 1 + rank; other = 2 - rank; peer = 1 - rank
  do note = 1, merge(notes, 0, rank < 2)
    call MPI_Send(own, 1, MPI_INTEGER, 2, 9, world, e)
  end do
  do step = 0, huge(step) - 1
    call MPI_Barrier(world, e); call bear
    call MPI_Comm_size(world, ranks, e); call check('Comm_size', .true.)
    if (ranks == 2) exit
    if (rank == 0 .and. step == 2) print '(a)', 'ready'
    flush (6)
  end do
  do while (access('left', ' ') /= 0)
    call sleep(1)
  end do

  call give; call MPI_Probe(peer, MPI_ANY_TAG, world, status, e); call check('Probe', status(MPI_TAG) == 1)
  call MPI_Iprobe(peer, 1, world, flag, status, e); call check('Iprobe', flag)
  call MPI_Improbe(peer, 1, world, flag, message, status, e); call check('Improbe', flag)
  call MPI_Mrecv(got, 1, MPI_INTEGER, message, status, e); call check('Mrecv', got == other)
  call give; call MPI_Recv(got, 1, MPI_INTEGER, peer, 1, world, status, e); call check('Recv', got == other)
  call MPI_Sendrecv(own, 1, MPI_INTEGER, peer, 1, got, 1, MPI_INTEGER, peer, 1, world, status, e)
  call check('Sendrecv', got == other)
  call exchange; call MPI_Wait(request(1), status, e); call check('Wait', got == other)
  call exchange; call MPI_Waitall(1, request, statuses, e); call check('Waitall', got == other)
  call exchange; call MPI_Waitany(1, request, which(1), status, e); call check('Waitany', which(1) == 1)
  call exchange; call MPI_Waitsome(1, request, count, which, statuses, e); call check('Waitsome', count * which(1) == 1)
  call exchange; call MPI_Test(request(1), flag, status, e); call check('Test', flag)
  call exchange; call MPI_Testall(1, request, flag, statuses, e); call check('Testall', flag)
  call exchange; call MPI_Testany(1, request, which(1), flag, status, e); call check('Testany', flag .and. which(1) == 1)
  call exchange; call MPI_Testsome(1, request, count, which, statuses, e); call check('Testsome', count * which(1) == 1)
  got = own; call MPI_Bcast(got, 1, MPI_INTEGER, 0, world, e); call check('Bcast', got == 1)
  call MPI_Allreduce(own, got, 1, MPI_INTEGER, MPI_SUM, world, e); call check('Allreduce', got == 3)
  comm = MPI_COMM_NULL; call MPI_Comm_dup(world, comm, e); call check('Comm_dup', comm /= MPI_COMM_NULL)

  call check('the supply of errors', back < notes .or. notes == 0)
  do note = 1, notes
    call MPI_Send(own, 1, MPI_INTEGER, MPI_PROC_NULL, 0, world, e); call bear
  end do
  call check('the count of errors', back == notes)
  print '(a)', 'swept'
  call MPI_Finalize(e)
contains
  subroutine check(name, is_right)
    character(*), intent(in) :: name
    logical, value :: is_right
    if (e /= 0 .or. .not. is_right) error stop 'bad: '//name
    got = 0; which = 0; count = 0; flag = .false.
  end subroutine

  subroutine bear
    integer :: class, code
    code = e
    call MPI_Error_class(code, class, e)
    if (class /= 0 .and. class /= 111) error stop 'bad: another class'
    if (class == 111) back = back + 1
  end subroutine

  subroutine give
    call MPI_Send(own, 1, MPI_INTEGER, peer, 1, world, e); call bear
  end subroutine

  ! Leaves a receive that is done.
  subroutine exchange
    logical :: is_done
    call MPI_Irecv(got, 1, MPI_INTEGER, peer, 1, world, request(1), e)
    if (e /= 0) error stop 'bad: Irecv'
    call give
    do
      call MPI_Request_get_status(request(1), is_done, status, e)
      if (e /= 0) error stop 'bad: Request_get_status'
      if (is_done) exit
    end do
  end subroutine
end program
