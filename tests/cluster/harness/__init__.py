"""Drives real slotlog processes through the command line. It shares no code with them."""
