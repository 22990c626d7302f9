! The calls of causeway.h, which describes them, for Fortran. Compile this file with the program.
! A communicator is an integer handle: with mpi_f08, pass comm%mpi_val.
module causeway
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: causeway_is_joiner, causeway_pending, causeway_adopt, causeway_epoch, causeway_returned
  public :: causeway_node

  integer, parameter, public :: CAUSEWAY_ERR_RETURNED = 110
  integer, parameter, public :: CAUSEWAY_ERR_RETURNED_EARLIER = 111
  integer, parameter, public :: CAUSEWAY_ERR_TIMED_OUT = 112
  integer, parameter, public :: CAUSEWAY_ERR_UNKNOWN_EARLIER = 113

  interface
    type(c_funptr) function dlsym(handle, name) bind(c)
      import
      type(c_ptr), value :: handle
      character(kind=c_char) :: name(*)
    end function
  end interface

  abstract interface
    integer(c_int) function node_call(name, length) bind(c)
      import
      character(kind=c_char) :: name(*)
      integer(c_int) :: length
    end function
    integer(c_int) function flag_call(flag) bind(c)
      import
      integer(c_int) :: flag
    end function
    integer(c_int) function pending_call(flag, new_size, new_ranks) bind(c)
      import
      integer(c_int) :: flag, new_size, new_ranks(*)
    end function
    integer(c_int) function epoch_call(comm, epoch) bind(c)
      import
      integer(c_int), value :: comm
      integer(c_int) :: epoch
    end function
    integer(c_int) function returned_call(flag, comm, tag, bytes, payload, room) bind(c)
      import
      integer(c_int) :: flag, comm, tag, bytes
      type(*) :: payload(*)
      integer(c_int), value :: room
    end function
  end interface

contains

  ! False under any other MPI.
  logical function found(name, address)
    character(*), intent(in) :: name
    type(c_funptr), intent(out) :: address
    address = dlsym(c_null_ptr, 'MPIX_Causeway_' // name // c_null_char)
    found = c_associated(address)
  end function

  subroutine ask(name, flag, error)
    character(*), intent(in) :: name
    logical, intent(out) :: flag
    integer, intent(out) :: error
    procedure(flag_call), pointer :: library
    type(c_funptr) :: address
    integer(c_int) :: answer
    answer = 0
    error = 0
    if (found(name, address)) then
      call c_f_procpointer(address, library)
      error = library(answer)
    end if
    flag = answer /= 0
  end subroutine

  subroutine causeway_is_joiner(flag, error)
    logical, intent(out) :: flag
    integer, intent(out) :: error
    call ask('is_joiner', flag, error)
  end subroutine

  subroutine causeway_adopt(adopted, error)
    logical, intent(out) :: adopted
    integer, intent(out) :: error
    call ask('adopt', adopted, error)
  end subroutine

  subroutine causeway_pending(flag, new_size, new_ranks, error)
    logical, intent(out) :: flag
    integer, intent(out) :: new_size, new_ranks(*), error
    procedure(pending_call), pointer :: library
    type(c_funptr) :: address
    integer(c_int) :: answer
    answer = 0
    error = 0
    if (found('pending', address)) then
      call c_f_procpointer(address, library)
      error = library(answer, new_size, new_ranks)
    end if
    flag = answer /= 0
  end subroutine

  subroutine causeway_epoch(comm, epoch, error)
    integer, intent(in) :: comm
    integer, intent(out) :: epoch, error
    procedure(epoch_call), pointer :: library
    type(c_funptr) :: address
    epoch = 0
    error = 0
    if (found('epoch', address)) then
      call c_f_procpointer(address, library)
      error = library(comm, epoch)
    end if
  end subroutine

  subroutine causeway_returned(flag, comm, tag, bytes, payload, room, error)
    logical, intent(out) :: flag
    integer, intent(out) :: comm, tag, bytes, error
    type(*) :: payload(*)
    integer, intent(in) :: room
    procedure(returned_call), pointer :: library
    type(c_funptr) :: address
    integer(c_int) :: answer
    answer = 0
    error = 0
    if (found('returned', address)) then
      call c_f_procpointer(address, library)
      error = library(answer, comm, tag, bytes, payload, room)
    end if
    flag = answer /= 0
  end subroutine

  subroutine causeway_node(name, length, error)
    character(*), intent(out) :: name
    integer, intent(out) :: length, error
    external :: MPI_Get_processor_name
    procedure(node_call), pointer :: library
    type(c_funptr) :: address
    character(256, c_char) :: answer
    if (found('node', address)) then
      call c_f_procpointer(address, library)
      length = 0
      error = library(answer, length)
      name = answer(:length)
    else
      call MPI_Get_processor_name(name, length, error)
    end if
  end subroutine
end module
