# Does for a leaver what the end of its `with` blocks and of the interpreter would have done. A call that needs a
# message never returns. The stage that it was in is then called again, and goes on with its next part.
import gc
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from closing import files_stage
    from exit_handlers import work_stage
    from threads import threads_stage

gc.unfreeze()  # `gc.get_objects` leaves frozen objects out.
losses: "list[str]" = []
late_tasks: "list[Any]" = []
finish_work = work_stage(threads_stage(losses, late_tasks))
write_out = files_stage(losses, late_tasks)
