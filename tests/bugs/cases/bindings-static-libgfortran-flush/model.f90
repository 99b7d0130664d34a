program model
  use reprise
  implicit none
  integer :: log_unit, step
  call reprise_initialize()
  open (newunit=log_unit, file='model.log', status='replace')
  do step = 1, 3
    write (log_unit, '(a, i0)') 'step ', step
    flush (log_unit)
  end do
  close (log_unit)
  call reprise_finish()
end program
