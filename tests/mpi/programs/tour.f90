! Whatever a Fortran binding must convert, once for each line of input. Its objects outlive the steps.
module tour
  implicit none
  include 'mpif.h'
  integer :: rank, ranks, error, ring, product, key, old_key, handler, hints
  integer :: deleted = 0, handled = 0
  integer(MPI_ADDRESS_KIND) :: increment = 2_MPI_ADDRESS_KIND**40
contains
  subroutine check(holds, what)
    logical :: holds
    character(*) :: what
    if (.not. holds) error stop 'FAILED: ' // what
  end subroutine

  subroutine multiply(left, right, count, datatype)
    integer :: count, datatype, left(count), right(count)
    call check(datatype == MPI_INTEGER, 'the type of an operation')
    right = left * right
  end subroutine

  subroutine copy(comm, which, state, old, new, flag, code)
    integer :: comm, which, code
    integer(MPI_ADDRESS_KIND) :: state, old, new
    logical :: flag
    new = old + state
    flag = comm == ring .and. which == key
    code = MPI_SUCCESS
  end subroutine

  subroutine delete(comm, which, value, state, code)
    integer :: comm, which, code
    integer(MPI_ADDRESS_KIND) :: value, state
    if (comm /= ring .and. which == key .and. value == state + 1) deleted = deleted + 1
    code = MPI_SUCCESS
  end subroutine

  subroutine handle(comm, code)
    integer :: comm, code
    if (comm == ring) call MPI_Error_class(code, handled, error)
  end subroutine

  subroutine query(state, status, code)
    integer(MPI_ADDRESS_KIND) :: state
    integer :: status(MPI_STATUS_SIZE), code
    status(MPI_TAG) = merge(7, 0, state == increment)
    code = MPI_SUCCESS
  end subroutine

  subroutine release(state, code)
    integer(MPI_ADDRESS_KIND) :: state
    integer :: code
    code = merge(MPI_SUCCESS, MPI_ERR_OTHER, state == increment)
  end subroutine

  subroutine prepare()
    call MPI_Cart_create(MPI_COMM_WORLD, 1, [ranks], [.true.], .false., ring, error)
    call MPI_Comm_set_name(ring, 'a ring  ', error)
    call MPI_Op_create(multiply, .true., product, error)
    call MPI_Comm_create_keyval(copy, delete, key, increment, error)
    call MPI_Comm_set_attr(ring, key, 1_MPI_ADDRESS_KIND, error)
    call MPI_Keyval_create(MPI_DUP_FN, MPI_NULL_DELETE_FN, old_key, 0, error)
    call MPI_Attr_put(ring, old_key, -5, error)
    call MPI_Comm_create_errhandler(handle, handler, error)
    call MPI_Comm_set_errhandler(ring, handler, error)
    call MPI_Info_create(hints, error)
    call MPI_Info_set(hints, ' colour ', ' deep blue ', error)
  end subroutine

  subroutine messages(step)
    integer :: step, left, right, requests(3), index, done, indices(3), absolute, status(MPI_STATUS_SIZE)
    integer, volatile :: sent, got, room(1 + MPI_BSEND_OVERHEAD / 4)
    integer(MPI_ADDRESS_KIND) :: address(1)
    sent = rank + 1
    call MPI_Allreduce(MPI_IN_PLACE, sent, 1, MPI_INTEGER, product, ring, error)
    call check(sent == nint(gamma(ranks + 1d0)), 'MPI_IN_PLACE')
    sent = step + rank
    call MPI_Cart_shift(ring, 0, 1, left, right, error)
    call MPI_Get_address(sent, address(1), error)
    call MPI_Type_create_struct(1, [1], address, [MPI_INTEGER], absolute, error)
    call MPI_Type_commit(absolute, error)
    call MPI_Sendrecv(MPI_BOTTOM, 1, absolute, right, 3, got, 1, MPI_INTEGER, MPI_ANY_SOURCE, 3, ring, status, error)
    call check(got == step + left .and. status(MPI_SOURCE) == left, 'MPI_BOTTOM')
    call MPI_Type_free(absolute, error)

    requests = MPI_REQUEST_NULL
    call MPI_Buffer_attach(room, 4 * size(room), error)
    call MPI_Irecv(got, 1, MPI_INTEGER, left, 4, ring, requests(2), error)
    call MPI_Bsend(step, 1, MPI_INTEGER, right, 4, ring, error)
    call check(error == MPI_SUCCESS, 'MPI_BSEND_OVERHEAD')
    call MPI_Waitany(3, requests, index, MPI_STATUS_IGNORE, error)
    call check(index == 2 .and. got == step, 'an index')
    call MPI_Buffer_detach(room, done, error)
    call MPI_Waitany(3, requests, index, MPI_STATUS_IGNORE, error)
    ! MPICH 4.0's own library adds one to MPI_UNDEFINED too.
    call check(index < 0, 'no index')
    call MPI_Ibarrier(ring, requests(3), error)
    indices = 0
    call MPI_Waitsome(3, requests, done, indices, MPI_STATUSES_IGNORE, error)
    call check(done == 1 .and. all(indices == [3, 0, 0]), 'indices')
    call check(all(MPI_STATUS_IGNORE == 0) .and. all(MPI_STATUSES_IGNORE == 0), 'ignored statuses')
  end subroutine

  subroutine texts()
    character(MPI_MAX_OBJECT_NAME) :: name
    character(12) :: value
    integer :: length
    logical :: found
    name = repeat('x', len(name))
    call MPI_Comm_get_name(ring, name, length, error)
    call check(name == 'a ring' .and. length == 6, 'a name')
    value = repeat('x', len(value))
    call MPI_Info_get(hints, 'colour', len(value), value, found, error)
    call check(found .and. value == 'deep blue', 'a hint')
    call MPI_Info_get(hints, 'size', len(value), value, found, error)
    call check(.not. found .and. value == 'deep blue', 'a missing hint')
  end subroutine

  subroutine callbacks(step)
    integer :: step, twin, small(2), request, status(MPI_STATUS_SIZE)
    integer(MPI_ADDRESS_KIND) :: value
    logical :: found
    call MPI_Comm_dup(ring, twin, error)
    call MPI_Comm_get_attr(twin, key, value, found, error)
    call check(found .and. value == increment + 1, 'an attribute')
    small = 9
    call MPI_Attr_get(twin, old_key, small(1), found, error)
    call check(found .and. all(small == [-5, 9]), 'an attribute of MPI 1')
    call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, value, found, error)
    call check(found .and. value >= 32767 .and. value <= huge(1), 'MPI_TAG_UB')
    call MPI_Comm_free(twin, error)
    call check(deleted == step, 'deleting an attribute')
    handled = 0
    call MPI_Send(step, 1, MPI_INTEGER, ranks, 0, ring, request)
    call check(request /= MPI_SUCCESS .and. handled == MPI_ERR_RANK, 'an error handler')
    call MPI_Grequest_start(query, release, release, increment, request, error)
    call MPI_Grequest_complete(request, error)
    call MPI_Wait(request, status, error)
    call check(status(MPI_TAG) == 7, 'a generalized request')
  end subroutine

  subroutine graphs_and_files(step)
    integer :: step, graph, inward, outward, file(2), got
    logical :: weighted
    call MPI_Dist_graph_create_adjacent(ring, 1, [rank], MPI_UNWEIGHTED, 1, [rank], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., graph, error)
    call MPI_Dist_graph_neighbors_count(graph, inward, outward, weighted, error)
    call check(inward == 1 .and. .not. weighted, 'MPI_UNWEIGHTED')
    call MPI_Comm_free(graph, error)
    file = 9
    call MPI_File_open(ring, 'steps ', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file(1), error)
    call MPI_File_write_at(file(1), int(4 * rank, MPI_OFFSET_KIND), step, 1, MPI_INTEGER, MPI_STATUS_IGNORE, error)
    call MPI_File_read_at(file(1), int(4 * rank, MPI_OFFSET_KIND), got, 1, MPI_INTEGER, MPI_STATUS_IGNORE, error)
    call MPI_File_close(file(1), error)
    call check(got == step .and. all(file == [MPI_FILE_NULL, 9]), 'a file')
  end subroutine
end module

program steps
  use tour
  implicit none
  integer :: step, provided, ended, total
  double precision :: start
  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, error)
  call check(provided >= MPI_THREAD_FUNNELED, 'the level of threads')
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call PMPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  start = MPI_Wtime()
  call prepare()
  total = 0
  do
    if (rank == 0) read (*, *, iostat=ended) step
    if (rank == 0 .and. ended /= 0) step = 0
    call MPI_Bcast(step, 1, MPI_INTEGER, 0, ring, error)
    if (step == 0) exit
    call messages(step)
    call texts()
    call callbacks(step)
    call graphs_and_files(step)
    total = total + step
    call MPI_Barrier(ring, error)
    if (rank == 0) print '(a, i0, a, i0)', 'step ', step, ' total ', total
  end do
  call check(MPI_Wtime() > start, 'the time')
  call MPI_Finalize(error)
end program
