! The model's command line.
module settings
  use mpi
  use, intrinsic :: iso_fortran_env, only: error_unit, real64
  implicit none
  private
  public :: read_settings, fail

  integer, public :: steps = -1, ocean_ranks = 0, iterations = 20
  real(real64), public :: seconds = huge(1.0_real64), work = 1, atmosphere_work = -1, memory_mb = 1
  ! Each is a number of steps, and zero for never.
  integer, public :: coupler_period = 0, tile_files_period = 0, shared_file_period = 0, restart_period = 0
  integer, public :: forcing_period = 12
  logical, public :: interleaved = .false., openmp = .false., real_memory = .false.
  character(4096), public :: output = '.', forcing_file = ''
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
    '  --restart-out DIR    write restart files at the end', &
    'The habits of real models:', &
    '  --openmp             share the physics among a team of OMP_NUM_THREADS', &
    '  --real-memory        make the state compress, change and restart as a real model''s does', &
    '  --coupler N          couple every N steps through the last rank, with blocking sends', &
    '  --tile-files N       every N steps each rank writes ten small files', &
    '  --shared-file N      every N steps each component adds a record to one file, with MPI-IO', &
    '  --restart-every N    write restart files every N steps', &
    '  --output DIR         where those three go (.)', &
    '  --forcing FILE       read 64 KiB a rank from FILE as the run goes on', &
    '  --forcing-every N    how often (12)']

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
      case ('--openmp'); openmp = .true.; at = at - 1; status = 0
      case ('--real-memory'); real_memory = .true.; at = at - 1; status = 0
      case ('--coupler'); read (text, *, iostat=status) coupler_period
      case ('--tile-files'); read (text, *, iostat=status) tile_files_period
      case ('--shared-file'); read (text, *, iostat=status) shared_file_period
      case ('--restart-every'); read (text, *, iostat=status) restart_period
      case ('--forcing-every'); read (text, *, iostat=status) forcing_period
      case ('--forcing'); forcing_file = text
      case ('--output'); output = text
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
