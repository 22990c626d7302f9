! The atmosphere and the ocean. Each carries one field round the globe on a grid of its own, spreads it to its
! neighbours, and draws it towards the other's field. Both write their state to netCDF files, and can start from one.
module component
  use ESMF
  use NUOPC
  use NUOPC_Model, only: model_services => SetServices, NUOPC_ModelGet, &
                         label_Advertise, label_RealizeProvided, label_DataInitialize, label_Advance
  implicit none
  private
  public :: SetServices, check, first_step, step_seconds, has_feature

  integer, parameter :: step_seconds = 1800, steps_a_file = 5, sweeps = 40, piece_words = 2**22
  integer :: first_step = 0

  type :: physics
    character(3) :: name
    character(40) :: own, other
    integer :: cells(2)
    real(8) :: drift, coupling
    type(ESMF_Field) :: state, forcing
    type(ESMF_RouteHandle) :: halo
    ! With `shared`, each rank fills a piece of it, and reads those of its whole node.
    type(ESMF_Array) :: table
  end type
  type(physics), target :: atmosphere, ocean

contains
  subroutine check(rc)
    integer, intent(in) :: rc
    if (rc /= ESMF_SUCCESS) error stop 'ESMF gave an error; see the PET files'
  end subroutine

  logical function has_feature(name)
    character(*), intent(in) :: name
    character(40) :: features
    call get_command_argument(3, features)
    has_feature = index(features, name) > 0
  end function

  ! Writes into this rank's piece of the table, and sums a sample of all pieces on the node.
  real(8) function node_sample(model, p, own)
    type(ESMF_GridComp) :: model
    type(physics), intent(inout) :: p
    real(8), intent(in) :: own
    type(ESMF_VM) :: vm
    type(ESMF_LocalArray), allocatable :: pieces(:)
    real(8), pointer :: piece(:)
    integer :: count, at, rc
    call ESMF_GridCompGet(model, vm=vm, petCount=count, rc=rc); call check(rc)
    if (.not. ESMF_ArrayIsCreated(p%table)) then
      p%table = ESMF_ArrayCreate(ESMF_DistGridCreate([1], [count * piece_words]), ESMF_TYPEKIND_R8, &
                                 pinflag=ESMF_PIN_DE_TO_SSI, rc=rc); call check(rc)
      call ESMF_ArrayGet(p%table, farrayPtr=piece, rc=rc); call check(rc)
      do at = lbound(piece, 1), ubound(piece, 1)
        piece(at) = sin(1d0 * at)
      end do
    end if
    call ESMF_ArrayGet(p%table, farrayPtr=piece, rc=rc); call check(rc)
    piece(::4096) = own
    call ESMF_VMBarrier(vm)
    call ESMF_ArrayGet(p%table, ssiLocalDeCount=count, rc=rc); call check(rc)
    if (count < 2) error stop 'the node has no other piece'
    allocate (pieces(count))
    call ESMF_ArrayGet(p%table, localarrayList=pieces, rc=rc); call check(rc)
    node_sample = 0
    do at = 1, count
      call ESMF_LocalArrayGet(pieces(at), farrayPtr=piece, rc=rc); call check(rc)
      node_sample = node_sample + sum(piece(::512)) / piece_words
    end do
    call ESMF_VMBarrier(vm)
  end function

  function physics_of(model) result(p)
    type(ESMF_GridComp) :: model
    type(physics), pointer :: p
    character(ESMF_MAXSTR) :: name
    call ESMF_GridCompGet(model, name=name)
    p => ocean
    if (name == 'ATM') p => atmosphere
  end function

  subroutine SetServices(model, rc)
    type(ESMF_GridComp) :: model
    integer, intent(out) :: rc
    character(40), parameter :: air = 'air_pressure_at_sea_level', sea = 'sea_surface_temperature'
    atmosphere%name = 'atm'; atmosphere%own = air; atmosphere%other = sea
    atmosphere%cells = [144, 72]; atmosphere%drift = 0.2d0; atmosphere%coupling = 0.05d0
    ocean%name = 'ocn'; ocean%own = sea; ocean%other = air
    ocean%cells = [200, 100]; ocean%drift = -0.03d0; ocean%coupling = 0.01d0
    call NUOPC_CompDerive(model, model_services, rc=rc); call check(rc)
    call NUOPC_CompSpecialize(model, specLabel=label_Advertise, specRoutine=advertise, rc=rc); call check(rc)
    call NUOPC_CompSpecialize(model, specLabel=label_RealizeProvided, specRoutine=realize, rc=rc); call check(rc)
    call NUOPC_CompSpecialize(model, specLabel=label_DataInitialize, specRoutine=initialize, rc=rc); call check(rc)
    call NUOPC_CompSpecialize(model, specLabel=label_Advance, specRoutine=advance, rc=rc); call check(rc)
  end subroutine

  subroutine advertise(model, rc)
    type(ESMF_GridComp) :: model
    integer, intent(out) :: rc
    type(ESMF_State) :: imports, exports
    type(physics), pointer :: p
    p => physics_of(model)
    call NUOPC_ModelGet(model, importState=imports, exportState=exports, rc=rc); call check(rc)
    call NUOPC_Advertise(imports, StandardName=trim(p%other), name='forcing', rc=rc); call check(rc)
    call NUOPC_Advertise(exports, StandardName=trim(p%own), name='state', rc=rc); call check(rc)
  end subroutine

  subroutine realize(model, rc)
    type(ESMF_GridComp) :: model
    integer, intent(out) :: rc
    type(ESMF_State) :: imports, exports
    type(ESMF_Grid) :: grid
    type(physics), pointer :: p
    p => physics_of(model)
    grid = ESMF_GridCreate1PeriDimUfrm(maxIndex=p%cells, minCornerCoord=[0d0, -90d0], maxCornerCoord=[360d0, 90d0], &
                                       staggerLocList=[ESMF_STAGGERLOC_CENTER], rc=rc); call check(rc)
    p%state = ESMF_FieldCreate(grid, ESMF_TYPEKIND_R8, totalLWidth=[1, 1], totalUWidth=[1, 1], name='state', rc=rc)
    call check(rc)
    p%forcing = ESMF_FieldCreate(grid, ESMF_TYPEKIND_R8, name='forcing', rc=rc); call check(rc)
    call ESMF_FieldHaloStore(p%state, p%halo, rc=rc); call check(rc)
    call NUOPC_ModelGet(model, importState=imports, exportState=exports, rc=rc); call check(rc)
    call NUOPC_Realize(imports, p%forcing, rc=rc); call check(rc)
    call NUOPC_Realize(exports, p%state, rc=rc); call check(rc)
  end subroutine

  function file_of(p, step)
    type(physics), intent(in) :: p
    integer, intent(in) :: step
    character(13) :: file_of
    write (file_of, '(a,".",i6.6,".nc")') p%name, step
  end function

  subroutine initialize(model, rc)
    type(ESMF_GridComp) :: model
    integer, intent(out) :: rc
    type(physics), pointer :: p
    real(8), pointer :: state(:, :)
    integer :: low(2), high(2), i, j
    p => physics_of(model)
    call ESMF_FieldGet(p%state, farrayPtr=state, exclusiveLBound=low, exclusiveUBound=high, rc=rc); call check(rc)
    state = 0
    do concurrent(i=low(1):high(1), j=low(2):high(2))
      state(i, j) = sin(18.85d0 * i / p%cells(1)) * sin(3.14d0 * j / p%cells(2)) + p%drift
    end do
    if (first_step > 0) call ESMF_FieldRead(p%state, file_of(p, first_step), rc=rc); call check(rc)
    call NUOPC_SetAttribute(p%state, name='Updated', value='true', rc=rc); call check(rc)
    call NUOPC_CompAttributeSet(model, name='InitializeDataComplete', value='true', rc=rc); call check(rc)
  end subroutine

  subroutine advance(model, rc)
    type(ESMF_GridComp) :: model
    integer, intent(out) :: rc
    type(physics), pointer :: p
    type(ESMF_Clock) :: clock
    type(ESMF_Time) :: now, origin
    real(8), pointer :: s(:, :), forcing(:, :)
    integer :: l(2), h(2), sweep, row, seconds, step
    p => physics_of(model)
    call ESMF_FieldHalo(p%state, p%halo, rc=rc); call check(rc)
    call ESMF_FieldGet(p%state, farrayPtr=s, exclusiveLBound=l, exclusiveUBound=h, rc=rc); call check(rc)
    call ESMF_FieldGet(p%forcing, farrayPtr=forcing, rc=rc); call check(rc)
    associate (here => s(l(1):h(1), l(2):h(2)))
      here = 0.6d0 * here + (0.1d0 + p%drift / 4) * s(l(1) - 1:h(1) - 1, l(2):h(2)) &
             + (0.1d0 - p%drift / 4) * s(l(1) + 1:h(1) + 1, l(2):h(2)) &
             + 0.1d0 * (s(l(1):h(1), l(2) - 1:h(2) - 1) + s(l(1):h(1), l(2) + 1:h(2) + 1)) + p%coupling * (forcing - here)
      if (has_feature('shared') .and. p%name == 'ocn') here = here + node_sample(model, p, s(l(1), l(2)))
    end associate
    ! Column physics. It is chaotic, so that one wrong bit shows in all later files.
    !$omp parallel do private(sweep) if(has_feature('threads') .and. p%name == 'atm')
    do row = l(2), h(2)
      do sweep = 1, sweeps
        s(l(1):h(1), row) = s(l(1):h(1), row) + 0.02d0 * sin(130 * s(l(1):h(1), row))
      end do
    end do

    call NUOPC_ModelGet(model, modelClock=clock, rc=rc); call check(rc)
    call ESMF_ClockGet(clock, currTime=now, rc=rc); call check(rc)
    call ESMF_TimeSet(origin, yy=2000, rc=rc); call check(rc)
    call ESMF_TimeIntervalGet(now - origin, s=seconds, rc=rc); call check(rc)
    step = seconds / step_seconds + 1
    if (mod(step, steps_a_file) == 0) call ESMF_FieldWrite(p%state, file_of(p, step), status=ESMF_FILESTATUS_REPLACE, rc=rc)
  end subroutine
end module
