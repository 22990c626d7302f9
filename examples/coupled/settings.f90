! The model's command line.
module settings
  use mpi
  use, intrinsic :: iso_fortran_env, only: error_unit, real64
  implicit none
  private
  public :: read_settings, fail

  integer, public :: steps = -1, ocean_ranks = 0, iterations = 20
  real(real64), public :: seconds = huge(1.0_real64), work = 1, atmosphere_work = -1, memory_mb = 1
  logical, public :: interleaved = .false.
  character(4096), public :: history_file = '', stop_file = '', restart_in = '', restart_out = ''

  character(*), parameter :: usage(*) = [character(100) :: &
    'usage: coupled [OPTION]...', &
    '  --steps N            end after step N (100, unless another end is given)', &
    '  --seconds S          end after S seconds', &
    '  --stop-file FILE     end once FILE exists', &
    '  --ocean N            ranks of the ocean (half); the rest run the atmosphere', &
    '  --interleave         mix the two components in rank order', &
    '  --iterations N       solver iterations a step, each with a halo and two reductions (20)', &
    '  --work M             millions of physics iterations a rank a step (1)', &
    '  --atmosphere-work M  the same, where the atmosphere differs', &
    '  --memory MB          incompressible state a rank (1)', &
    '  --history FILE       write a line a step', &
    '  --restart-in DIR     go on from the restart files in DIR', &
    '  --restart-out DIR    write restart files at the end']

contains

  subroutine read_settings()
    character(4096) :: name, text
    integer :: at, status, line

    at = 1
    do while (at <= command_argument_count())
      call get_command_argument(at, name)
      call get_command_argument(at + 1, text, status=status)
      at = at + 2
      select case (name)
      case ('--interleave'); interleaved = .true.; at = at - 1; status = 0
      case ('--steps'); read (text, *, iostat=status) steps
      case ('--seconds'); read (text, *, iostat=status) seconds
      case ('--ocean'); read (text, *, iostat=status) ocean_ranks
      case ('--iterations'); read (text, *, iostat=status) iterations
      case ('--work'); read (text, *, iostat=status) work
      case ('--atmosphere-work'); read (text, *, iostat=status) atmosphere_work
      case ('--memory'); read (text, *, iostat=status) memory_mb
      case ('--stop-file'); stop_file = text
      case ('--history'); history_file = text
      case ('--restart-in'); restart_in = text
      case ('--restart-out'); restart_out = text
      case default; status = 1
      end select
      if (status /= 0) then
        write (error_unit, '(a)') (trim(usage(line)), line=1, size(usage))
        call fail('bad option or value: '//trim(name))
      end if
    end do
    if (steps < 0) steps = merge(100, huge(steps) - 1, stop_file == '' .and. seconds >= huge(seconds))
    if (atmosphere_work < 0) atmosphere_work = work
  end subroutine

  subroutine fail(cause)
    character(*), intent(in) :: cause
    integer :: error

    write (error_unit, '(2a)') 'coupled: FAILED: ', cause
    call MPI_Abort(MPI_COMM_WORLD, 1, error)
  end subroutine

end module
