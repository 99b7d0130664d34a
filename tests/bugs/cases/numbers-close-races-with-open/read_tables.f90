! Each task opens, reads and closes one of eight files as unit 10. With `trigger`, it first closes that unit.
module table_task
  use reprise
  implicit none
contains
  subroutine read_table(task)
    type(reprise_task), intent(in) :: task
    logical :: should_close_first
    integer :: table_index, value, status, pass
    call reprise_get_argument(task, 1, should_close_first)
    call reprise_get_argument(task, 2, table_index)
    do pass = 1, 50
      if (should_close_first) close (10)
      open (10, file='table_'//achar(48 + table_index), status='old', action='read')
      value = -1
      read (10, *, iostat=status) value
      close (10)
      if (value /= table_index) print '(3(a,i0))', 'table ', table_index, ' gave ', value, ', iostat ', status
    end do
  end subroutine
end module

program read_tables
  use table_task
  implicit none
  character(8) :: mode
  integer :: step
  call get_command_argument(1, mode)
  call reprise_initialize()
  do step = 1, 2000
    call reprise_launch(reprise_define_task('read_table', read_table), argument1=mode == 'trigger', argument2=mod(step, 8))
  end do
  call reprise_finish()
end program
