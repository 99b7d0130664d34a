module tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
contains
  subroutine print_warning(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: level(:)
    character(8) :: mode
    call reprise_get_view(task, 1, reprise_read_write, level)
    call get_command_argument(1, mode)
    print '(a)', 'warning: thin layer'
    if (mode == 'command') call execute_command_line('true')
    if (mode == 'no-wait') then
      call execute_command_line('until [ -e start ]; do sleep 0.01; done; touch end # comment', wait=.false.)
      call execute_command_line('touch start; until [ -e end ]; do sleep 0.01; done')
    end if
  end subroutine
end module

program model
  use tasks
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: level
  call reprise_initialize()
  tiles = reprise_create_partition(16, 1)
  level = reprise_create_field('level', tiles, reprise_real64)
  call reprise_launch(reprise_define_task('print_warning', print_warning), &
                      [reprise_access(level, tiles%whole, reprise_read_write)])
  print '(a, z16.16)', 'checksum ', reprise_compute_checksum()
end program
