subroutine release_field(level)
  use reprise
  type(reprise_field) :: level
  call reprise_destroy_field(level)
end subroutine

program model
  use reprise
  type(reprise_field) :: level
  call reprise_initialize()
  call release_field(level)
  print '(a)', 'released'
end program
