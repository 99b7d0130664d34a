subroutine append_row() bind(c)
  integer :: unit
  open (newunit=unit, file='rows.txt', position='append')
  write (unit, *) 'row'
  close (unit)
end subroutine
