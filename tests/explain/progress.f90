! With an argument it calls reprise_report_progress, which takes precedence over the loop counter.
program progress
  use reprise
  implicit none
  integer :: step

  call reprise_initialize()
  step = 0
  do while (step < 6)
    call reprise_register_loop_state(step)
    if (command_argument_count() > 0) call reprise_report_progress(10 * step, 80)
    step = step + 1
  end do
  call reprise_finish()
end program
