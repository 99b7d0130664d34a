module tasks
  use, intrinsic :: iso_c_binding
  use reprise
  implicit none
contains
  subroutine start_command(task)
    type(reprise_task), intent(in) :: task
    character(200) :: command
    character(8) :: mode
    call get_command_argument(1, mode)
    command = 'cat > input.txt << END'//new_line('a')//'depth 3'//new_line('a')//'END'
    if (mode == 'control') call execute_command_line(trim(command), wait=.false.)
    if (mode == 'trigger') call execute_command_line(command, wait=.false.)
    if (mode == 'null') call execute_command_line('echo depth 3 > input.txt'//c_null_char, wait=.false.)
    call sleep(1)
    block
      integer :: byte_count
      inquire (file='input.txt', size=byte_count)
      print '(a, i0)', 'input.txt has the size ', byte_count
    end block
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
  call reprise_launch(reprise_define_task('start_command', start_command), &
                      [reprise_access(level, tiles%whole, reprise_read_write)])
  if (reprise_compute_checksum() == 0) print '(a)', 'the checksum is 0'
end program
