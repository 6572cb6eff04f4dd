// Times the phases of a Spark job for `bench/peers`.

object Phases {
  def timed[T](work: => T): (T, Double) = {
    val began = System.nanoTime()
    val result = work
    (result, (System.nanoTime() - began) / 1e9)
  }

  def print(load: Double, compute: Double, write: Double): Unit =
    println(s"""{"load": $load, "compute": $compute, "write": $write}""")
}
