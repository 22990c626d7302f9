! What mpi_f08 has beyond the older interfaces: array sections, large counts and optional error codes.
module helpers
  use mpi_f08
  use, intrinsic :: iso_c_binding
  implicit none
contains
  subroutine check(holds, what)
    logical :: holds
    character(*) :: what
    if (.not. holds) error stop 'FAILED: ' // what
  end subroutine

  subroutine subtract(left, right, count, datatype)
    type(c_ptr), value :: left, right
    integer :: count
    type(MPI_Datatype) :: datatype
    integer, pointer :: a(:), b(:)
    call c_f_pointer(left, a, [count])
    call c_f_pointer(right, b, [count])
    if (datatype == MPI_INTEGER) b = a - b
  end subroutine

  subroutine copy(comm, key, state, old, new, flag, error)
    type(MPI_Comm) :: comm
    integer :: key, error
    integer(MPI_ADDRESS_KIND) :: state, old, new
    logical :: flag
    new = old + state
    flag = .true.
    error = MPI_SUCCESS
  end subroutine
end module

program sections
  use helpers
  implicit none
  integer, asynchronous :: a(6, 4), b(6, 4), expected(6, 4)
  integer, target :: room(100)
  integer :: rank, i, key, error, class
  integer(MPI_COUNT_KIND) :: large
  integer(MPI_ADDRESS_KIND) :: state
  logical :: found
  type(MPI_Request) :: requests(2)
  type(MPI_Status) :: status
  type(MPI_Datatype) :: gapped
  type(MPI_Op) :: difference
  type(MPI_Comm) :: twin
  type(c_ptr) :: address
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)

  call reset()
  call MPI_Irecv(b(6:1:-2, 2:4), 8, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, requests(1))
  call MPI_Isend(a(2:3, :), 8, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, requests(2))
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
  expected(6:1:-2, 2:4) = reshape([a(2:3, :) + 100 - 200 * rank, 0], [3, 3])
  call check(all(b == expected), 'a message that ends later, in part of a section')

  call reset()
  call MPI_Allgatherv(a(1, :), 2, MPI_INTEGER, b(2, :), [2, 2], [2, 0], MPI_INTEGER, MPI_COMM_WORLD)
  expected(2, :) = [101, 107, 1, 7]
  call check(all(b == expected), 'displacements in a section')

  call reset()
  expected = a
  expected(1:6:5, 1) = [102, 112]
  call MPI_Allreduce(MPI_IN_PLACE, a(1:6:5, 1), 2, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
  call check(all(a == expected), 'a sum in place')

  call reset()
  call MPI_Op_create(subtract, .false., difference)
  call MPI_Reduce_local(a(1, :), b(3, :), 4, MPI_INTEGER, difference)
  expected(3, :) = a(1, :)
  call check(all(b == expected), 'an operation on sections')

  call reset()
  large = 12
  call MPI_Sendrecv(a(1, 1:3), large, MPI_BYTE, rank, 0, b(1, :), large, MPI_BYTE, rank, 0, MPI_COMM_WORLD, status)
  expected(1, 1:3) = a(1, 1:3)
  large = 0
  call MPI_Get_count(status, MPI_BYTE, large)
  call check(all(b == expected) .and. large == 12, 'bytes, and large counts')

  call MPI_Send(a(1, :), 5, MPI_INTEGER, rank, 0, MPI_COMM_WORLD, error)
  call MPI_Error_class(error, class)
  call check(class == MPI_ERR_BUFFER, 'more items than a section has')
  call MPI_Type_vector(2, 1, 2, MPI_INTEGER, gapped)
  call MPI_Type_commit(gapped)
  call MPI_Send(a(1, :), 1, gapped, rank, 0, MPI_COMM_WORLD, error)
  call MPI_Error_class(error, class)
  call check(class == MPI_ERR_TYPE, 'a datatype with gaps in a section')

  call MPI_Buffer_attach(room, 400)
  call MPI_Buffer_detach(address, i)
  call check(transfer(address, state) == loc(room) .and. i == 400, 'a detached buffer')

  state = 5
  call MPI_Comm_create_keyval(copy, MPI_COMM_NULL_DELETE_FN, key, state)
  state = 1
  call MPI_Comm_set_attr(MPI_COMM_WORLD, key, state)
  call MPI_Comm_dup(MPI_COMM_WORLD, twin)
  call MPI_Comm_get_attr(twin, key, state, found)
  call check(found .and. state == 6 .and. twin /= MPI_COMM_NULL, 'the state of a key')
  call MPI_Finalize()
  if (rank == 0) print '(a)', 'sections: ok'
contains
  subroutine reset()
    a = reshape([(i + 100 * rank, i = 1, 24)], shape(a))
    b = 0
    expected = 0
  end subroutine
end program
