! point_fault_program crash|fail|stop: the third point of an index launch ends in that way.
module point_fault_tasks
  use reprise
  implicit none
  character(16) :: fault
  interface
    subroutine abort_process() bind(c, name='abort')
    end subroutine
  end interface
contains
  subroutine fault_at_third_point(task)
    type(reprise_task), intent(in) :: task
    if (reprise_get_point(task) /= 3) return
    print '(a)', 'the depth is -1'
    if (fault == 'crash') call abort_process()
    if (fault == 'stop') stop
    if (fault == 'fail') call reprise_fail_task(task, 'negative depth')
  end subroutine
end module

program point_fault_program
  use point_fault_tasks
  implicit none
  call get_command_argument(1, fault)
  call reprise_initialize()
  call reprise_launch(reprise_define_task('fault_at_third_point', fault_at_third_point), [reprise_access ::], &
                      point_count=4)
  call reprise_finish()
end program
