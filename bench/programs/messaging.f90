! The allreduce, halo and strided-halo cases of messaging.c, as a Fortran program makes them.
program messaging
  implicit none
  ! Module files are tied to one compiler version, and the peers' are not built with ours.
  include 'mpif.h'
  integer, parameter :: page_words = 512
  integer :: rank, ranks, words, every_other, error, argument, calls
  double precision, allocatable :: outgoing(:), incoming(:)
  double precision :: round = 0, seconds, took
  character(64) :: label, name

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call get_command_argument(1, label)
  read (label, *) seconds
  do argument = 2, command_argument_count()
    call get_command_argument(argument, label)
    name = label(:index(label, ':') - 1)
    read (label(index(label, ':') + 1:), *) words
    words = max(1, words/8)
    allocate (outgoing(2*words), incoming(4*words), source=1d0)
    call MPI_Type_vector(words, 1, 2, MPI_DOUBLE_PRECISION, every_other, error)
    call MPI_Type_commit(every_other, error)
    calls = 2
    took = slowest(calls)
    do
      took = slowest(calls)
      if (took >= seconds/8) exit
      calls = 2*calls
    end do
    calls = int(calls*seconds/took) + 4
    if (rank == 0) print '(2a)', 'begin ', trim(label)
    flush (6)
    took = slowest(calls)
    if (rank == 0) print '(2a, f16.3, i12)', 'end ', trim(label), took/calls*1d6, calls
    flush (6)
    call sleep(1) ! Whoever reads these lines takes its counters now.
    call MPI_Type_free(every_other, error)
    deallocate (outgoing, incoming)
  end do
  call MPI_Finalize(error)

contains

  double precision function slowest(count)
    integer, intent(in) :: count
    integer :: done, stride
    double precision :: own
    logical :: reduces
    reduces = name == 'allreduce'
    stride = merge(2, 1, name == 'strided-halo')
    call MPI_Barrier(MPI_COMM_WORLD, error)
    own = MPI_Wtime()
    do done = 1, count
      round = round + 1
      outgoing(1:words*stride:page_words) = round + rank
      if (reduces) then
        call MPI_Allreduce(outgoing, incoming, words, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
        call expect(incoming(1:words:page_words), ranks*round + ranks*(ranks - 1)/2)
      else
        call ring(stride, merge(1, words, stride == 2), merge(every_other, MPI_DOUBLE_PRECISION, stride == 2))
      end if
    end do
    own = MPI_Wtime() - own
    call MPI_Allreduce(own, slowest, 1, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD, error)
  end function

  subroutine ring(stride, count, datatype)
    integer, intent(in) :: stride, count, datatype
    integer :: requests(4), peers(0:1), side, span
    peers = modulo(rank + [-1, 1], ranks)
    span = words*stride
    do side = 0, 1
      call MPI_Irecv(incoming(side*span + 1), count, datatype, peers(side), side, MPI_COMM_WORLD, requests(1 + side), error)
    end do
    do side = 0, 1
      call MPI_Isend(outgoing, count, datatype, peers(side), 1 - side, MPI_COMM_WORLD, requests(3 + side), error)
    end do
    call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE, error)
    do side = 0, 1
      call expect(incoming(side*span + 1:(side + 1)*span:page_words), round + peers(side))
    end do
  end subroutine

  subroutine expect(got, value)
    double precision, intent(in) :: got(:), value
    if (any(got /= value)) error stop 'messaging.f90: FAILED: a wrong value arrived'
  end subroutine
end program
